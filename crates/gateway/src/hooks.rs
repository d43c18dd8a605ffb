//! What passes through a gateway's hooks.

use std::convert::Infallible;

use frostproof_node::StateMachine;

use crate::{Gateway, Output};

/// A gateway has no adversary, so its hooks get neither inputs nor timers.
impl StateMachine for Gateway {
    type Time = ();
    type Input = Infallible;
    type Output = Output;
    type Cause<'a> = ();
}
