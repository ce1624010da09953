//! Reading the names of the heuristics.

use spanvm_policy::{Heuristic, Switches};

#[test]
fn each_name_switches_off_its_own_heuristic_and_no_other() {
    for &(heuristic, name) in Heuristic::ALL {
        let switches: Switches = name.parse().unwrap();
        assert!(Heuristic::ALL.iter().all(|&(other, _)| switches.is_on(other) == (other != heuristic)));
    }
}

#[test]
fn a_wrong_name_is_answered_with_the_right_ones() {
    let error = "hub,run-ahead".parse::<Switches>().unwrap_err().to_string();
    assert!(error.contains("called run-ahead") && error.contains(",runahead,"), "{error}");
}

#[test]
fn every_heuristic_is_documented() {
    let document = include_str!("../../../../docs/heuristics.md");
    for (_, name) in Heuristic::ALL {
        assert!(document.contains(&format!("| `{name}` |")), "docs/heuristics.md lacks {name}");
    }
}
