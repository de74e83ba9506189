// The fields of the JSON form of api.Overview that the console uses.

interface Overview {
  time: string;
  status: MoveStatus;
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
