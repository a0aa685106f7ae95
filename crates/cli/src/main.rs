use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: bexley_allocator::Allocator = bexley_allocator::Allocator;

fn main() -> ExitCode {
    bexley::run_main()
}
