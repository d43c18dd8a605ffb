mod launcher;

fn main() -> std::process::ExitCode {
    launcher::execute_frostproof()
}
