//! The signing path against published vectors and other libraries.

mod common;
mod differential;
mod rejections;
mod signatures;
mod vectors;

/// Runs the other tests of the current executable in a process that uses the portable backend.
#[test]
fn portable_backend_passes() {
    const VARIABLE: &str = "FROSTPROOF_PORTABLE_ARITHMETIC";
    if std::env::var(VARIABLE).as_deref() == Ok("1") {
        assert_eq!(frostproof_frost::get_backend_name(), "portable");
        return;
    }
    let output = std::process::Command::new(std::env::current_exe().unwrap())
        .env(VARIABLE, "1")
        .output()
        .unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stdout)
    );
}
