//! What the three roles share as processes.

mod dialers;
mod startup;
