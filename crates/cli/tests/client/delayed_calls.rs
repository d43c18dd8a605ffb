//! An attempt that a command has abandoned reaches a gateway after later commands.

use std::{
    io::{self, BufRead, BufReader, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::{Arc, OnceLock},
    thread,
};

use serde_json::Value;

use crate::harness::*;

/// Forwards calls to `address`, except the first PUT: it stores that in `held_call`, and disconnects.
fn forward_calls(
    mut caller: TcpStream,
    address: &str,
    held_call: &OnceLock<Vec<u8>>,
) -> io::Result<()> {
    let mut gateway = TcpStream::connect(address)?;
    let (mut responses, mut response_sink) = (gateway.try_clone()?, caller.try_clone()?);
    thread::spawn(move || io::copy(&mut responses, &mut response_sink));
    let mut buffer = [0; 4096];
    while let length @ 1.. = caller.read(&mut buffer)? {
        let mut bytes = buffer[..length].to_vec();
        if bytes.starts_with(b"PUT ") && held_call.get().is_none() {
            if !bytes.ends_with(b"}") {
                BufReader::new(&caller).read_until(b'}', &mut bytes)?;
            }
            held_call.get_or_init(|| bytes);
            break;
        }
        gateway.write_all(&bytes)?;
    }
    caller.shutdown(Shutdown::Both)
}

#[test]
fn abandoned_attempt_of_a_short_retention_does_not_replace_a_later_period() {
    let harness = Harness::start_default();
    let address = harness.cluster.gateway_urls[0].replace("http://", "");
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy_address = listener.local_addr().unwrap();
    let held_call = Arc::new(OnceLock::new());
    let (proxy_target, proxy_call) = (address.clone(), held_call.clone());
    thread::spawn(move || {
        for caller in listener.incoming().flatten() {
            let (address, held_call) = (proxy_target.clone(), proxy_call.clone());
            thread::spawn(move || forward_calls(caller, &address, &held_call));
        }
    });
    harness.run_command(
        &format!("retention --seconds 1 --url http://{proxy_address}"),
        0,
    );
    harness.run_command("retention --forever", 0);

    wait_until(|| {
        let mut gateway = TcpStream::connect(&address).unwrap();
        gateway.write_all(held_call.get().unwrap()).unwrap();
        let mut status_line = String::new();
        BufReader::new(gateway).read_line(&mut status_line).unwrap();
        !status_line.contains(" 503 ")
    });
    let retention = harness.run_json_command("retention", 0);
    assert_eq!(retention["period_seconds"], Value::Null);
}
