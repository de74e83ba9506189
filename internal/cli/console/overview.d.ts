// The fields of the JSON form of api.Overview that the console uses.

interface Overview {
  time: string;
  status: MoveStatus;
  cluster: ClusterHealth;
  range_owners: string;
  range_shards: number[];
  new_shards: string[];
  plan: { old_key_columns: string[]; before: ShardLoad[]; after: ShardLoad[] } | null;
  flow: { old_shards: string[]; bytes: (number[] | null)[] } | null;
  latencies: { time: string; read_p99_ms: number; write_p99_ms: number }[];
  cuts: { time: string; range_count: number; is_rollback: boolean; has_failed: boolean; write_pause_ms: number }[];
  verifications: { time: string; seconds: number; range_count: number; mismatch: string }[];
  actions: { time: string; operator: string; command: string; result: string; error?: string }[];
}

interface ClusterHealth {
  key_columns: string[];
  shards: ShardHealth[];
  nodes: { role: string; name: string; is_reachable: boolean }[];
  events: { time: string; shard: string; change: string }[];
  notices: { text: string; is_outage: boolean }[];
}

interface ShardHealth {
  name: string;
  is_target?: boolean;
  state: string;
  primary: string;
}

interface MoveStatus {
  phase: string;
  phase_seconds: Record<string, number>;
  shard_count: number;
  key_columns: string[];
  range_count: number;
  moved_range_count: number;
  copied_bytes: number;
  estimated_bytes: number;
  max_write_pause_ms: number;
  is_paused: boolean;
  is_verified: boolean;
  blocked_reason: string;
  mismatch: string;
  assumption_check?: { constraint_count: number; checked_count: number; violations?: string[] };
  next_step: string;
  eta_seconds: number | null;
  backfill: { bytes_per_second: number; limits: Record<string, number> };
  verification_total_bytes: number;
  verification_scanned_bytes: number;
  sources: SourceStatus[];
  request?: { command: string; error?: string };
}

interface SourceStatus {
  shard: string;
  direction: string;
  state: string;
  lag_seconds: number;
  retained_wal_bytes: number;
  write_rate: number;
  divergence_reason: string;
}

interface ShardLoad {
  shard: string;
  bytes: number;
  writes_per_second: number;
}
