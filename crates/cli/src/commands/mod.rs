//! The commands that set up and run nodes, one file each.

pub mod audit;
pub mod dev;
mod frost_client;
mod gateway;
pub mod keys;
pub mod manifest;
pub mod node;
mod online;
