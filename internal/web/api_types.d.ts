// The members of the /v1 responses that the page reads. Package client defines them in full.

/** Both bounds are RFC 3339 in UTC with nine fractional digits, so they sort as text. */
interface Interval {
  earliest: string;
  latest: string;
}

interface BulletinReference {
  sender: string;
  sequence: number;
}

interface Bulletin extends BulletinReference {
  id?: string;
  topic?: string;
  headers?: Record<string, string>;
  refs?: BulletinReference[];
  body?: string;
  body_base64?: string;
  interval: Interval;
  digest: string;
}

interface BulletinPage {
  bulletins: Bulletin[];
  next_page_token?: string;
  overlapping_keys?: string[];
  lost?: Record<string, number>;
  /** Absent if the page may omit bulletins. */
  complete_through?: string;
}

interface Diagnosis {
  code: string;
  severity: "error" | "warning";
  message: string;
  action: string;
}

interface PeerStatus {
  member: string;
  legal_name: string;
  address: string;
  reachable: boolean;
  state: string;
  duplicate_key: boolean;
  last_error?: string;
  slow?: boolean;
  round_trip_seconds?: number;
  host_delay_seconds?: number;
}

interface SenderStatus {
  member: string;
  delivered_sequence: number;
  pending_count: number;
}

/** How far a source is ahead of the agreed time, within plus or minus the uncertainty. */
interface SourceOffset {
  seconds: number;
  uncertainty_seconds: number;
}

interface SourceStatus {
  member: string;
  verdict: string;
  offset?: SourceOffset;
}

interface NodeStatus {
  member: string;
  roster_digest: string;
  epoch: number;
  member_count: number;
  fault_bound: number;
  quorum_size: number;
  fault_margin: number;
  failed_members: string[];
  duplicate_key: boolean;
  storage: { unfetched_count: number };
  health: { ready: boolean; live: boolean; caught_up: boolean; has_quorum: boolean; has_time: boolean; has_storage: boolean };
  relay: string;
  problems: Diagnosis[];
  peers: PeerStatus[];
  senders: SenderStatus[];
  gaps?: { sender: string; first_sequence: number; last_sequence: number }[];
  read_topics?: string[];
  former_sequences?: Record<string, number>;
  time: { now?: Interval; round?: Interval };
  time_sources: SourceStatus[];
  misbehavior: { member: string; description: string }[];
}
