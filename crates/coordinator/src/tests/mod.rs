//! The state machine joined with scripted signers and a scripted gateway, in virtual time.

mod blame;
mod classes;
mod config;
mod covering;
mod gateway;
mod handover;
mod load;
mod loss_model;
mod lossy_stream;
mod network;
mod open_cases;
mod random_faults;
mod releases;
mod retention;
mod saturation;
mod scripted_signer;
mod stragglers;
mod unreported_shares;
mod wave_model;
