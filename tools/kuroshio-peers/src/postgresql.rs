//! PostgreSQL. A transaction is one prepared statement, or two for a replacement. It runs at READ COMMITTED:
//! the row lock of the counter serializes conflicting transactions without aborts.

use anyhow::{Context, Result, ensure};
use tokio_postgres::{Client, NoTls, Statement};

use crate::load::{Peer, Session};
use crate::workload::{INITIAL_COUNTER, SCAN_LENGTH, Transaction, Workload};

/// The free space lets an update stay in its page, without an index write.
const SCHEMA: &str = "
    CREATE TABLE counters (id bigint NOT NULL, value bigint NOT NULL) WITH (fillfactor = 70);
    CREATE TABLE items (id bigint NOT NULL, value bytea NOT NULL) WITH (fillfactor = 70)";
const PURCHASE: &str = "
    WITH debited AS (UPDATE counters SET value = value - 1 WHERE id = $1 AND value >= 1 RETURNING id)
    UPDATE items SET value = $2 FROM debited WHERE items.id = debited.id";
const ADD: &str = "UPDATE counters SET value = value + $2 WHERE id = $1";
const LOAD: &str = "
    SELECT (SELECT value FROM items WHERE id = $1), (SELECT value FROM items WHERE id = $2), value
    FROM counters WHERE id = $3";
const SCAN: &str = "SELECT id, value FROM items WHERE id >= $1 AND id < $2 ORDER BY id";
const READ_VERSION: &str = "SELECT xmin::text, value FROM items WHERE id = $1";
const REPLACE: &str = "UPDATE items SET value = $2 WHERE id = $1 AND xmin::text = $3";
const PRELOAD_ITEMS: &str = "
    INSERT INTO items SELECT $1::bigint + ordinality - 1, value FROM unnest($2::bytea[]) WITH ORDINALITY AS chunk (value)";
const CHUNK_SIZE: u32 = 10_000;

pub struct Postgresql {
    url: String,
}

impl Postgresql {
    pub fn new(address: &str) -> Self {
        Self { url: format!("postgresql://postgres@{address}/postgres") }
    }

    async fn connect_client(&self) -> Result<Client> {
        let result = tokio_postgres::connect(&self.url, NoTls).await;
        let (client, connection) = result.with_context(|| format!("connecting to {}", self.url))?;
        tokio::spawn(connection);
        Ok(client)
    }
}

impl Peer for Postgresql {
    type Session = PostgresqlSession;

    async fn preload_keys(&self, workload: &Workload) -> Result<()> {
        let client = self.connect_client().await?;
        let last_index = workload.key_count - 1;
        client.batch_execute(SCHEMA).await?;
        let insert = format!("INSERT INTO counters SELECT id, $1 FROM generate_series(0, {last_index}) id");
        client.execute(&insert, &[&INITIAL_COUNTER]).await?;
        for chunk in workload.split_keys(CHUNK_SIZE) {
            let items: Vec<_> = chunk.clone().map(|_| workload.generate_item()).collect();
            client.execute(PRELOAD_ITEMS, &[&i64::from(chunk.start), &items]).await?;
        }
        // No CHECKPOINT follows: it would add a full-page WAL write to the first update of each page.
        for statement in [
            "ALTER TABLE counters ADD PRIMARY KEY (id)",
            "ALTER TABLE items ADD PRIMARY KEY (id)",
            "VACUUM ANALYZE",
        ] {
            client.batch_execute(statement).await?;
        }
        Ok(())
    }

    async fn read_counters(&self, _: &Workload) -> Result<Vec<i64>> {
        let client = self.connect_client().await?;
        Ok(client.query_one("SELECT array_agg(value ORDER BY id) FROM counters", &[]).await?.try_get(0)?)
    }

    async fn open_session(&self, _: usize) -> Result<PostgresqlSession> {
        let client = self.connect_client().await?;
        Ok(PostgresqlSession {
            purchase: client.prepare(PURCHASE).await?,
            add: client.prepare(ADD).await?,
            load: client.prepare(LOAD).await?,
            scan: client.prepare(SCAN).await?,
            read_version: client.prepare(READ_VERSION).await?,
            replace: client.prepare(REPLACE).await?,
            client,
        })
    }
}

pub struct PostgresqlSession {
    client: Client,
    purchase: Statement,
    add: Statement,
    load: Statement,
    scan: Statement,
    read_version: Statement,
    replace: Statement,
}

impl Session for PostgresqlSession {
    async fn commit_batch(&mut self, batch: &[Transaction]) -> Result<()> {
        for transaction in batch {
            let row_count = match transaction {
                Transaction::Purchase { key_index, item } => {
                    self.client.execute(&self.purchase, &[&i64::from(*key_index), item]).await?
                }
                Transaction::Add { key_index, amount } => {
                    self.client.execute(&self.add, &[&i64::from(*key_index), amount]).await?
                }
                Transaction::Load { item_indexes, counter_index } => {
                    let [first, second] = item_indexes.map(i64::from);
                    self.client.execute(&self.load, &[&first, &second, &i64::from(*counter_index)]).await?
                }
                Transaction::Scan { start_index } => {
                    let start = i64::from(*start_index);
                    self.client.execute(&self.scan, &[&start, &(start + i64::from(SCAN_LENGTH))]).await?;
                    continue;
                }
                Transaction::Replace { key_index, item } => {
                    let id = i64::from(*key_index);
                    let version: String =
                        self.client.query_one(&self.read_version, &[&id]).await?.try_get(0)?;
                    self.client.execute(&self.replace, &[&id, item, &version]).await?;
                    continue;
                }
                Transaction::Ranked(_) => unreachable!("only Valkey runs the leaderboard"),
            };
            ensure!(row_count == 1, "a transaction matched {row_count} rows, expected 1");
        }
        Ok(())
    }
}
