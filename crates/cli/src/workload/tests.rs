use super::*;

fn create_arguments(profile: Profile) -> GenerateArguments {
    GenerateArguments {
        profile,
        seed: 7,
        rate: 20_000,
        seconds: 5,
        accounts: 5_000,
        markets: 20,
        burst_at_seconds: None,
        sweep_at_seconds: None,
        sweep_fills: 40_000,
        output: PathBuf::new(),
    }
}

fn generate_rows(arguments: &GenerateArguments) -> Vec<TraceRow> {
    TraceGenerator::new(arguments).unwrap().collect()
}

#[test]
fn the_seed_determines_the_trace() {
    for profile in [Profile::FillHeavy, Profile::QuoteHeavy] {
        let arguments = create_arguments(profile);
        let rows = generate_rows(&arguments);
        assert!(rows == generate_rows(&arguments));
        assert!(rows != generate_rows(&GenerateArguments { seed: 8, ..arguments }));
    }
}

#[test]
fn a_burst_has_five_times_the_rate_for_one_second() {
    let arguments =
        GenerateArguments { burst_at_seconds: Some(2), ..create_arguments(Profile::FillHeavy) };
    let mut row_counts = [0.0f64; 5];
    for row in generate_rows(&arguments) {
        row_counts[(row.time_us / SECOND_US) as usize] += 1.0;
    }
    assert_eq!(row_counts.map(|count| (count / 2_000.0).round()), [10.0, 10.0, 50.0, 10.0, 10.0]);
}
