# Holes in a chain

**Problem.** A store could only extend its chains. After a restore, nobody reached the heads of the newest backup across links that it had skipped or that were damaged, so the group waited for
a manual procedure with `restore_from`. That handled one gap, and lost the intact bulletins between two damaged ones. Three fetchers with their own retries repaired damage, closed epochs and skipped links.

| Option | Result |
| --- | --- |
| Wrap the store as the older store of a new one at each gap | Not built. One nested store for each damaged range, and a move of all files that must be atomic. The member with the damage still cannot read past it. |
| Let the head jump, with no ordinals for the hole | Not built. A link that turns up later has no position in the delivery order, and the index needs ascending heights. So every jump would have to be final. |
| Give each link of the hole a lost row | Built. A rebuild already makes such rows, so reads stop at them and `Repair` fills them. The member with the damage has the same state as those that jumped, and one rule covers both after the recovery. |

**Why a jump is safe.** It claims nothing: the links count as damaged until a recovery declares them lost, which needs every member outside `restore_without` to lack them. Voting needs only heads, and the new head has a confirmation,
as after a start from a checkpoint. A faulty member can delay a jump, but the lowest answer wins, so it cannot skip a link that an honest member offers.

**Wrong guesses.**
- A missing archive file was first a hole too. A backup that is still being copied back would then have been declared lost for good. Only wrong bytes count now.
- The recovery of the current epoch could end before any peer had read the damage in a closed one, which then stayed undeclared. A member now asks for the recovery only after it has tried those fetches.
- A member whose last link of a closed epoch was declared lost took its whole chain for a fork, since it could not read the link above the retained head. It now reads that head instead.

**Cost.** 62 bytes of row and an index entry for each link of a hole, and one rebuild of that epoch's index after the declaration. Each hole in the open epoch restarts the engine:
four test nodes passed two holes, recovered and served every other bulletin in 19 s on a loaded host.

**A damaged head** of the open epoch has no later link to continue at, and the restore guard waited for it. If no member supplies it, its holder starts its engine from its last intact link, without that sender's locks.
It does so only while it counts as having lost votes, so that is the state of an older backup, which the rejoin already allows for. Making the guard ignore such a head would have changed a voting rule.
`model/closing` lowers such a head whatever the peers answer, beside a liar, an intact member and a left-out one. Doing so at an intact voter is a mutation, which certifies a sequence twice.
The dropped locks were not delivered at that member, and their predecessor is unreadable. The links then lie beyond the closing, as those of a left-out member do.

## Rules and limits in detail

As built at `dea746a49`.

### Holes

One loop, in `internal/repair`, fetches damaged links, the last links of closed epochs and skipped links. It works on any hole that a peer can serve, and keeps the damaged ones as intervals of heights.

If no peer supplies the next link of a chain, the node asks every member outside `restore_without` for the lowest later one that it can supply, and continues at the lowest answer. That link needs a confirmation or the closing.
Each link of the hole gets a row without a record, 62 bytes. It then counts as damaged: reads and id lookups stop there, and the node stores it once a peer has it.
A restored member whose own head is such a link reports its last intact one instead, as if its backup were older.
After a [recovery](../docs/operations.md#restore-the-whole-group) has declared a link lost, reads pass it, and `archive_dir` gets an empty `.lost` file for it. Only wrong bytes make a member report a hole. A missing or inaccessible file makes the others wait.
