fn main() -> std::process::ExitCode {
    frostproof_check::run_from(std::env::args_os())
}
