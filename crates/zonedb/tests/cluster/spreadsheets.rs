//! `docs/guides/spreadsheets.md`, with every file saved as Windows does.

use crate::harness::Cluster;
use crate::loading::{forest, load, succeed};

#[tokio::test]
async fn the_guides_sheets_are_loaded_and_all_the_faults_of_a_file_are_listed() {
    let game = "import { t, table } from 'zonedb';\nexport const mob = table({ id: t.key(), at: t.position(), drops: t.list(t.key()) });";
    let game = Some(zonedb_script::compile(&zonedb_script::Sources::single(game), None).unwrap());
    let cluster = Cluster::start(crate::harness::Shape { game, ..forest(1, 1) }).await;
    let save = |name: &str, text: &str| {
        std::fs::write(cluster.folder().join(name), format!("\u{feff}{}", text.replace('\n', "\r\n")))
            .unwrap();
    };
    for block in include_str!("../../../../docs/guides/spreadsheets.md").split("```").skip(1).step_by(2) {
        let (label, text) = block.split_once('\n').unwrap();
        label.split_once(' ').into_iter().for_each(|(_, name)| save(name, text));
    }
    succeed(&cluster, &["publish"]).await;
    succeed(&cluster, &["share", "ware.csv"]).await;
    assert_eq!(load(&cluster, &[cluster.folder().join("mob.csv").to_str().unwrap()]).await, 1);

    let says = async |verb: &str, name: &str, text: &str, phrases: &[&str]| {
        save(name, text);
        let output = cluster.cli(&[verb, name]).await;
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(phrases.iter().all(|phrase| said.contains(phrase)), "{said}");
    };
    // Bug leads-10.
    for flags in [&[][..], &["--encoding", "windows-1252"]] {
        std::fs::write(
            cluster.folder().join("plain.json"),
            r#"{"ware":[{"id":1,"name":"épée","weight":1}]}"#,
        )
        .unwrap();
        let said =
            String::from_utf8(cluster.cli(&[&["share", "plain.json"], flags].concat()).await.stdout).unwrap();
        assert!(said.contains(if flags.is_empty() { "1 rows written" } else { "already" }), "{said}");
    }
    succeed(&cluster, &["share", "ware.csv"]).await;
    let wares = r#"{ "ware": [
        { "id": 1.0, "name": "bread", "weight": 0.5 },
        { "id": 2, "name": "sword; rusty", "weight": 3.25, "price": 40.0 } ] }"#;
    says("share", "same.json", wares, &["already"]).await;
    let faults = [
        "line 2, row 1 of `ware`: `id` is not valid: 1.5",
        "line 3, row 2 of `ware`: `price` is not valid: 40.5",
    ];
    says("share", "bad.json", &wares.replace(".0", ".5"), &faults).await;
    let faults =
        ["nothing was loaded", "line 3 cannot be loaded: its position", "line 5 cannot be loaded: `drops`"];
    says("load", "Mob.csv", "at.x,at.y,drops\n\n1,900,[]\n1,1,[]\n1,1,many\n", &faults).await;
}
