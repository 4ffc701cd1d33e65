//! Valkey. A batch is pipelined and followed by one `WAITAOF`, which returns once the primary and one replica
//! have synced it. Other clients can see a write before that, so this is not strictly serializable.

use anyhow::{Context, Result, ensure};
use redis::aio::MultiplexedConnection;
use redis::{AsyncConnectionConfig, Client, Pipeline};

use crate::load::{Peer, Session};
use crate::workload::{
    INITIAL_COUNTER, RankedOperation, SCAN_LENGTH, Transaction, Workload, WorkloadKind, format_counter_key,
    format_item_key, generate_score,
};

const LIBRARY: &str = "#!lua name=shop
server.register_function('purchase', function(keys, arguments)
    if tonumber(server.call('GET', keys[1])) < 1 then return server.error_reply('the guard failed') end
    server.call('SET', keys[2], arguments[1])
    return server.call('DECR', keys[1])
end)
server.register_function('read_neighbors', function(keys, arguments)
    local rank = server.call('ZREVRANK', keys[1], arguments[1])
    return {rank, server.call('ZREVRANGE', keys[1], math.max(rank - 5, 0), rank + 5, 'WITHSCORES')}
end)";
const BOARD_KEY: &str = "board";
const CHUNK_SIZE: u32 = 10_000;

pub struct Valkey {
    client: Client,
}

impl Valkey {
    pub fn new(address: &str) -> Result<Self> {
        Ok(Self { client: Client::open(format!("redis://{address}"))? })
    }
}

impl Peer for Valkey {
    type Session = ValkeySession;

    async fn preload_keys(&self, workload: &Workload) -> Result<()> {
        let mut session = self.open_session(0).await?;
        let load_library = redis::cmd("FUNCTION").arg(&["LOAD", "REPLACE", LIBRARY]).clone();
        load_library.exec_async(&mut session.connection).await?;
        for chunk in workload.split_keys(CHUNK_SIZE) {
            let is_leaderboard = workload.kind == WorkloadKind::Leaderboard;
            let mut command = redis::cmd(if is_leaderboard { "ZADD" } else { "MSET" });
            command.arg(is_leaderboard.then_some(BOARD_KEY));
            for key_index in chunk {
                if is_leaderboard {
                    command.arg(generate_score()).arg(format_counter_key(key_index));
                    continue;
                }
                command.arg(format_counter_key(key_index)).arg(INITIAL_COUNTER);
                command.arg(format_item_key(key_index)).arg(workload.generate_item());
            }
            command.exec_async(&mut session.connection).await?;
        }
        // Without other traffic a WAITAOF takes up to 1 s, so one covers all chunks.
        session.write_durably(&mut redis::pipe()).await
    }

    async fn read_counters(&self, workload: &Workload) -> Result<Vec<i64>> {
        let mut connection = self.open_session(0).await?.connection;
        let mut counters = Vec::new();
        for chunk in workload.split_keys(CHUNK_SIZE) {
            let keys: Vec<_> = chunk.map(format_counter_key).collect();
            let is_leaderboard = workload.kind == WorkloadKind::Leaderboard;
            let mut command = redis::cmd(if is_leaderboard { "ZMSCORE" } else { "MGET" });
            command.arg(is_leaderboard.then_some(BOARD_KEY)).arg(keys);
            counters.extend(command.query_async::<Vec<i64>>(&mut connection).await?);
        }
        Ok(counters)
    }

    async fn open_session(&self, _: usize) -> Result<ValkeySession> {
        let config = AsyncConnectionConfig::new().set_connection_timeout(None).set_response_timeout(None);
        let connection = self.client.get_multiplexed_async_connection_with_config(&config).await;
        Ok(ValkeySession { connection: connection.context("connecting to Valkey")? })
    }
}

pub struct ValkeySession {
    connection: MultiplexedConnection,
}

impl ValkeySession {
    /// Returns the current item of each `Transaction::Replace` in `batch`.
    async fn read_replaced_items(&mut self, batch: &[Transaction]) -> Result<Vec<Vec<u8>>> {
        let mut pipeline = redis::pipe();
        for transaction in batch {
            if let Transaction::Replace { key_index, .. } = transaction {
                pipeline.cmd("GET").arg(format_item_key(*key_index));
            }
        }
        Ok(if pipeline.is_empty() { Vec::new() } else { pipeline.query_async(&mut self.connection).await? })
    }

    /// Every reply of `pipeline` must be marked as ignored. An error reply still fails the call.
    async fn write_durably(&mut self, pipeline: &mut Pipeline) -> Result<()> {
        const TIMEOUT_MS: u32 = 30_000;
        pipeline.cmd("WAITAOF").arg(1).arg(1).arg(TIMEOUT_MS);
        let ((local_count, replica_count),): ((u32, u32),) =
            pipeline.query_async(&mut self.connection).await?;
        ensure!(
            local_count == 1 && replica_count >= 1,
            "WAITAOF returned {local_count} local and {replica_count} replica syncs, expected at least 1 of each"
        );
        Ok(())
    }
}

fn append_ranked_command<'a>(pipeline: &'a mut Pipeline, operation: &RankedOperation) -> &'a mut Pipeline {
    match *operation {
        RankedOperation::Submit { member, score } => {
            pipeline.cmd("ZADD").arg(&[BOARD_KEY, "GT"]).arg(score).arg(format_counter_key(member))
        }
        RankedOperation::ReadRank { member } => {
            pipeline.cmd("ZREVRANK").arg(BOARD_KEY).arg(format_counter_key(member)).arg("WITHSCORE")
        }
        RankedOperation::ReadNeighbors { member } => {
            pipeline.cmd("FCALL").arg(&["read_neighbors", "1", BOARD_KEY]).arg(format_counter_key(member))
        }
        RankedOperation::ReadTop => pipeline.cmd("ZREVRANGE").arg(&[BOARD_KEY, "0", "99", "WITHSCORES"]),
    }
}

impl Session for ValkeySession {
    async fn commit_batch(&mut self, batch: &[Transaction]) -> Result<()> {
        let mut old_items = self.read_replaced_items(batch).await?.into_iter();
        let mut pipeline = Pipeline::with_capacity(batch.len() + 1);
        for transaction in batch {
            match transaction {
                Transaction::Purchase { key_index, item } => {
                    let keys = [format_counter_key(*key_index), format_item_key(*key_index)];
                    pipeline.cmd("FCALL").arg("purchase").arg(keys.len()).arg(&keys).arg(item)
                }
                Transaction::Add { key_index, amount } => {
                    pipeline.cmd("INCRBY").arg(format_counter_key(*key_index)).arg(amount)
                }
                Transaction::Load { item_indexes, counter_index } => pipeline
                    .cmd("MGET")
                    .arg(&item_indexes.map(format_item_key))
                    .arg(format_counter_key(*counter_index)),
                // Valkey has no ordered scan, so the client names the keys.
                Transaction::Scan { start_index } => pipeline
                    .cmd("MGET")
                    .arg((*start_index..start_index + SCAN_LENGTH).map(format_item_key).collect::<Vec<_>>()),
                Transaction::Replace { key_index, item } => pipeline
                    .cmd("SET")
                    .arg(format_item_key(*key_index))
                    .arg(item)
                    .arg("IFEQ")
                    .arg(old_items.next()),
                Transaction::Ranked(operation) => append_ranked_command(&mut pipeline, operation),
            }
            .ignore();
        }
        self.write_durably(&mut pipeline).await
    }
}
