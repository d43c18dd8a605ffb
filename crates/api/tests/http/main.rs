//! The API over real sockets and real stores, with a modelled log between two gateways.

mod access;
mod admission;
mod cancellation;
mod cluster;
mod delayed_calls;
mod events;
mod evidence;
mod paging;
mod publishers;
mod replays;
mod requests;
mod retention;
mod revocation;
mod search;
mod server;
mod slow_clients;
mod status;
mod submission;
mod tokens;
mod uploads;
