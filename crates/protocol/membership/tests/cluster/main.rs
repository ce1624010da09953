//! Whole clusters of membership machines, under a made-up clock and a seeded network.
//!
//! Each node runs a model of the engine, and an oracle judges every event of every test as it happens.

mod failover;
mod freeze;
mod growth;
mod keepalives;
mod large_packets;
mod moves;
mod random;
mod replicas;
mod room;
mod survival;
mod world;
