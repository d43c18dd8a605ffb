#[global_allocator]
static ALLOCATOR: frostproof::RoleAllocator = frostproof::RoleAllocator;

fn main() -> std::process::ExitCode {
    frostproof::run_from(std::env::args_os())
}
