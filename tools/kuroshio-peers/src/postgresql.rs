//! PostgreSQL. A transaction is one prepared statement, so it takes one round trip. It runs at READ COMMITTED:
//! the row lock of the counter serializes conflicting transactions without aborts.

use anyhow::{Context, Result, ensure};
use tokio_postgres::{Client, NoTls, Statement};

use crate::load::{Peer, Session};
use crate::workload::{INITIAL_COUNTER, Transaction, Workload, generate_item};

/// The free space lets an update stay in its page, without an index write.
const SCHEMA: &str = "
    CREATE TABLE counters (id bigint NOT NULL, value bigint NOT NULL) WITH (fillfactor = 70);
    CREATE TABLE items (id bigint NOT NULL, value bytea NOT NULL) WITH (fillfactor = 70)";
const PURCHASE: &str = "
    WITH debited AS (UPDATE counters SET value = value - 1 WHERE id = $1 AND value >= 1 RETURNING id)
    UPDATE items SET value = $2 FROM debited WHERE items.id = debited.id";
const ADD: &str = "UPDATE counters SET value = value + $1 WHERE id = 0";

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
        let insert =
            |table| format!("INSERT INTO {table} SELECT id, $1 FROM generate_series(0, {last_index}) id");
        client.execute(&insert("counters"), &[&INITIAL_COUNTER]).await?;
        client.execute(&insert("items"), &[&generate_item()]).await?;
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
            client,
        })
    }
}

pub struct PostgresqlSession {
    client: Client,
    purchase: Statement,
    add: Statement,
}

impl Session for PostgresqlSession {
    async fn commit_batch(&mut self, batch: &[Transaction]) -> Result<()> {
        for transaction in batch {
            let row_count = match transaction {
                Transaction::Purchase { key_index, item } => {
                    self.client.execute(&self.purchase, &[&i64::from(*key_index), item]).await?
                }
                Transaction::Add { amount } => self.client.execute(&self.add, &[amount]).await?,
                Transaction::Ranked(_) => unreachable!("only Valkey runs the leaderboard"),
            };
            ensure!(row_count == 1, "a transaction updated {row_count} rows, expected 1");
        }
        Ok(())
    }
}
