//! The runtime of the commands that call the gateways.

use std::io;

use tokio::runtime::Builder;

/// Runs `future` to its end. Name resolution uses the blocking threads and cannot be cancelled, so
/// their number keeps its large default, and the command does not wait for them.
pub fn run_future<T>(future: impl Future<Output = T>) -> io::Result<T> {
    run_future_with(Builder::new_current_thread(), future)
}

pub fn run_future_with<T>(mut builder: Builder, future: impl Future<Output = T>) -> io::Result<T> {
    let runtime = builder.enable_all().build()?;
    let output = runtime.block_on(future);
    runtime.shutdown_background();
    Ok(output)
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, time::Duration};

    use super::*;

    #[test]
    fn hung_name_resolutions_delay_neither_another_one_nor_the_exit() {
        let senders = run_future(async {
            let senders = [(); 32].map(|()| {
                let (sender, receiver) = mpsc::channel();
                tokio::task::spawn_blocking(move || {
                    receiver.recv_timeout(Duration::from_secs(120))
                });
                sender
            });
            let addresses = tokio::net::lookup_host("localhost:0").await.unwrap();
            assert_ne!(addresses.count(), 0);
            senders
        });
        for sender in senders.unwrap() {
            sender.send(()).expect("the task is still blocked");
        }
    }
}
