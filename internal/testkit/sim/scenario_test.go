package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// scenario interprets a script of testdata on a healthy network, with all safety checks on.
// A script names a member by its turn as the relay: A is the first relay, B the second, and so on.
type scenario struct {
	*simulation
	script  *testscript.TestScript
	ranking []int
}

var scenarioCommands = map[string]func(s *scenario, arguments []string){
	// group N: starts N members.
	"group": func(s *scenario, arguments []string) {
		memberCount, err := strconv.Atoi(arguments[0])
		s.script.Check(err)
		s.simulation = newSimulation(buildHealthySettings(memberCount), rand.New(rand.NewPCG(0, 0)), nil)
		s.ranking = listMembers(s.roster)
		s.startHosts()
	},
	// run DURATION: lets time pass.
	"run": func(s *scenario, arguments []string) {
		duration, err := time.ParseDuration(arguments[0])
		s.script.Check(err)
		s.runFor(duration)
	},
	// publish MEMBER BODY: prints "accepted" or "refused".
	"publish": func(s *scenario, arguments []string) {
		s.printLine(map[bool]string{true: "accepted", false: "refused"}[s.findHost(arguments[0]).publish([]byte(arguments[1]))])
	},
	// equivocate MEMBER BODY=RECEIVERS...: the member relays a different batch of its next sequence to each group.
	"equivocate": func(s *scenario, arguments []string) {
		sender := s.findHost(arguments[0])
		s.adversary.faultyMembers.addIndex(sender.member)
		for _, argument := range arguments[1:] {
			body, receivers, _ := strings.Cut(argument, "=")
			batch := sender.signBatch(sender.disk.heads[sender.member], s.getTrueTime(), []byte(body))
			round := s.getTrueTime()
			link, err := s.roster.BuildLink(sender.disk.heads[sender.member], batch, round)
			s.script.Check(err)
			block := wire.NewBlock(s.roster, sender.member, round, buildProposal(link))
			for name := range strings.SplitSeq(receivers, "") {
				s.adversary.sendCrafted(sender, block, s.findHost(name).member)
			}
		}
	},
	// lie MEMBER censor|omit VICTIMS: as a relay, the member ignores the victims' entries, or sends them nothing.
	"lie": func(s *scenario, arguments []string) {
		relay := s.findHost(arguments[0])
		s.adversary.faultyMembers.addIndex(relay.member)
		relay.liar = &liar{host: relay, victims: s.parseMembers(arguments[2])}
		relay.liar.censors, relay.liar.omitsVictims = arguments[1] == "censor", arguments[1] == "omit"
	},
	// crash-when-locked MEMBER WITNESS: the member crashes as soon as the witness has a lock of its pending batch.
	"crash-when-locked": func(s *scenario, arguments []string) {
		sender, witness := s.findHost(arguments[0]), s.findHost(arguments[1])
		batch := sender.process.publisher.pending[0]
		hasBatch := func(link evidence.Delivery) bool { return link.Ready.Subject == batch.Digest }
		for !slices.ContainsFunc(witness.disk.locks[sender.member], hasBatch) {
			s.runFor(10 * time.Microsecond)
		}
		sender.crash()
	},
	"isolate": func(s *scenario, arguments []string) { s.partitionHosts(s.parseMembers(arguments[0]), false) },
	"heal":    func(s *scenario, _ []string) { s.healPartitions() },
	"start":   applyToHosts((*host).start),
	"crash":   applyToHosts((*host).crash),
	"wipe":    applyToHosts(func(h *host) { h.replaceDisk(newDisk(h.roster)) }),
	"backup":  applyToHosts(func(h *host) { h.backups = []*disk{h.disk.clone()} }),
	"restore": applyToHosts(func(h *host) { h.replaceDisk(h.backups[0]) }),
	// show MEMBER: prints its state, its relay, the equivocators that it knows and its bulletins by sender.
	"show": func(s *scenario, arguments []string) { s.printLine(s.describeHost(s.findHost(arguments[0]))) },
}

func buildHealthySettings(memberCount int) settings {
	return settings{
		roster: getRoster(memberCount, 400*time.Millisecond), maxDelay: time.Millisecond, maxSyncTime: time.Millisecond,
		maxSupplyLength: 8,
	}
}

func applyToHosts(apply func(*host)) func(*scenario, []string) {
	return func(s *scenario, arguments []string) {
		for name := range strings.SplitSeq(arguments[0], "") {
			apply(s.findHost(name))
		}
	}
}

func (s *scenario) printLine(line string) {
	_, err := fmt.Fprintln(s.script.Stdout(), line)
	s.script.Check(err)
}

func (s *scenario) findHost(name string) *host { return s.hosts[s.ranking[name[0]-'A']] }

func (s *scenario) getName(member int) string {
	return string(rune('A' + slices.Index(s.ranking, member)))
}

func (s *scenario) parseMembers(names string) (members indexSet) {
	for name := range strings.SplitSeq(names, "") {
		members.addIndex(s.findHost(name).member)
	}
	return members
}

func (s *scenario) describeHost(described *host) string {
	engine := described.process.engine
	state := map[bool]string{true: "voting", false: "rejoining"}[engine.IsRejoined()]
	fields := []string{state, "relay=" + s.getName(engine.GetRelays().Current)}
	for _, sender := range s.ranking {
		if engine.GetStreamStatus(sender).Equivocation != nil {
			fields = append(fields, "equivocator="+s.getName(sender))
		}
		for _, delivery := range described.disk.deliveries {
			if batch := delivery.GetBatch(); batch != nil && batch.Sender == sender {
				s.script.Check(evidence.ScanPayload(batch.Payload, func(index int, bulletin evidence.Bulletin) bool {
					fields = append(fields, fmt.Sprintf("%s%d:%s", s.getName(sender), batch.FirstSequence+uint64(index), bulletin.Body))
					return true
				}))
			}
		}
	}
	return strings.Join(fields, " ")
}

type scenarioKey struct{}

func TestScenarios(t *testing.T) {
	parameters := testscript.Params{
		Dir: "testdata", Cmds: map[string]func(*testscript.TestScript, bool, []string){},
		Setup: func(environment *testscript.Env) error {
			environment.Values[scenarioKey{}] = &scenario{}
			return nil
		},
	}
	for name, run := range scenarioCommands {
		parameters.Cmds[name] = func(script *testscript.TestScript, _ bool, arguments []string) {
			current, _ := script.Value(scenarioKey{}).(*scenario)
			current.script = script
			defer func() {
				switch recovered := recover().(type) {
				case nil:
				case *ViolationError:
					script.Check(recovered)
				default:
					panic(recovered)
				}
			}()
			run(current, arguments)
		}
	}
	testscript.Run(t, parameters)
}
