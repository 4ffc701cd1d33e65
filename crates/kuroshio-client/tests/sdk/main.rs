//! Tests of the SDK against mock gateways on loopback.

mod calls;
mod connection;
mod health;
mod mock_database;
mod mock_gateway;
mod proxies;
mod transaction;
mod transaction_queue;
mod transaction_repetition;
mod transaction_schedules;
