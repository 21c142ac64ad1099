//! libFuzzer's entry. `FUZZ_TARGET` names the target, whose seeds it writes to the folder `FUZZ_CORPUS`.
//! Without that name it lists the targets.
#![no_main]

use std::sync::LazyLock;
use std::{env, fs, process};
use zonedb_fuzz::{Target, targets};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let Ok(name) = env::var("FUZZ_TARGET") else {
        targets().for_each(|target| println!("{}", target.name));
        process::exit(0)
    };
    targets().find(|target| target.name == name).expect("FUZZ_TARGET names a target")
});

libfuzzer_sys::fuzz_target!(
    init: for (index, seed) in (TARGET.seeds)().into_iter().enumerate() {
        let corpus = env::var("FUZZ_CORPUS").expect("FUZZ_CORPUS names a folder");
        fs::write(format!("{corpus}/seed-{index}"), seed).expect("the corpus can be written");
    },
    |input: &[u8]| {
        (TARGET.parse)(input);
    }
);
