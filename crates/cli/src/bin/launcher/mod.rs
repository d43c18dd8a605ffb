//! Runs the `frostproof` in this program's directory under this program's name. It links none of
//! frostproof's crates, so a further name adds little to the build and to the release archive.

use std::{
    env,
    os::unix::process::CommandExt,
    process::{Command, ExitCode},
};

pub fn execute_frostproof() -> ExitCode {
    let name = env!("CARGO_BIN_NAME");
    match env::current_exe().map(|path| path.with_file_name("frostproof")) {
        Ok(path) => {
            let arguments = env::args_os().skip(1);
            let error = Command::new(&path).arg0(name).args(arguments).exec();
            let path = path.display();
            eprintln!("error: cannot run {path}, which must be installed beside {name}: {error}");
        }
        Err(error) => eprintln!("error: cannot find the path of {name}: {error}"),
    }
    ExitCode::FAILURE
}
