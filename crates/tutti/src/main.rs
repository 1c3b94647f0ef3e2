//! The `tutti` program: the command line, with the built-in circuits.

fn main() -> std::process::ExitCode {
    tutti::main(tutti::Builtin)
}
