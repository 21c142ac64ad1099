//! Reads a player's roles from a JWT's claims.

use serde_json::{Map, Value};

const DEFAULT_CLAIM: &str = "roles";
/// Zitadel puts the roles of whichever project has asked for the token here, and lets any project ask for any audience.
const ANY_PROJECTS_CLAIM: &str = "urn:zitadel:iam:org:project:roles";
/// These claims are one string with spaces between its items, by RFC 8693 and by Microsoft's usage.
const SCOPE_CLAIMS: [&str; 2] = ["scope", "scp"];

/// Reads a `--jwt-roles-claim`. The notations of other products would match no claim, and so take every role away in silence.
pub fn claim_name(text: &str) -> Result<String, &'static str> {
    let is_foreign = text.contains(['$', '*', '[', '{', '"', '\'', '\\', ',']) || text.starts_with('/');
    match is_foreign || text.trim() != text || text.split('.').any(str::is_empty) {
        true => Err(
            "write one claim's name as the JWT has it, or a path with dots and no quotes or escapes, such as \
             resource_access.my.client.roles",
        ),
        false => Ok(text.into()),
    }
}

/// A token that lacks the claim has no roles, since providers leave it out for most users. A claim of an unknown shape is an
/// error if the operator has named it. One that merely has the default's name may be meant for something else.
/// Of Zitadel's roles, only those count that one of `organizations` has granted.
pub fn read(
    claims: &Map<String, Value>,
    named: Option<&str>,
    organizations: &[String],
) -> Result<Vec<String>, String> {
    let (name, mut roles) = (named.unwrap_or(DEFAULT_CLAIM), Vec::new());
    let organizations = if name == ANY_PROJECTS_CLAIM { &[] } else { organizations };
    let is_understood = match find(claims, name) {
        Ok(None) => true,
        Ok(Some(Value::String(scope))) if SCOPE_CLAIMS.contains(&name) => {
            return Ok(scope.split(' ').filter(|role| !role.is_empty()).map(String::from).collect());
        }
        Ok(Some(Value::Array(items))) => {
            items.iter().filter(|item| !add(item, organizations, &mut roles)).count() == 0
        }
        Ok(Some(value)) => add(value, organizations, &mut roles),
        Err(NoObject) => false,
    };
    if !is_understood {
        let why = format!(
            "the JWT's claim `{name}` is not a role, a list of roles or Zitadel's map of roles: name the claim that has \
             those in --jwt-roles-claim"
        );
        static WARNING: std::sync::Once = std::sync::Once::new();
        WARNING.call_once(|| tracing::warn!("{why}"));
        if named.is_some() {
            return Err(why);
        }
    }
    Ok(roles)
}

/// A path has led into a value that has no members.
struct NoObject;

/// A member's name may have dots itself, as Auth0's namespaces and Keycloak's client ids do. Longer names are tried first.
fn find<'a>(object: &'a Map<String, Value>, path: &str) -> Result<Option<&'a Value>, NoObject> {
    let member = |name: &str| object.get(name).filter(|value| !value.is_null());
    if let Some(value) = member(path) {
        return Ok(Some(value));
    }
    for (dot, _) in path.rmatch_indices('.') {
        if let Some(inner) = member(&path[..dot])
            && let Some(value) = find(inner.as_object().ok_or(NoObject)?, &path[dot + 1..])?
        {
            return Ok(Some(value));
        }
    }
    Ok(None)
}

/// Adds one role, or those of Zitadel's map, which has the ids and domains of the granting organizations under each role.
/// Returns false for any other value.
fn add(value: &Value, organizations: &[String], roles: &mut Vec<String>) -> bool {
    let is_grants = |grants: &Value| grants.as_object().is_some_and(|it| it.values().all(Value::is_string));
    match value {
        Value::String(role) => roles.push(role.clone()),
        Value::Object(map) if map.values().all(is_grants) => {
            let is_granted = |role: &&String| organizations.iter().any(|id| map[*role].get(id).is_some());
            roles.extend(map.keys().filter(is_granted).cloned());
            if organizations.is_empty() && !map.is_empty() {
                static WARNING: std::sync::Once = std::sync::Once::new();
                WARNING.call_once(|| {
                    tracing::warn!(
                        "Zitadel's roles do not count until you name who may grant them: give --jwt-roles-claim \
                         urn:zitadel:iam:org:project:PROJECT:roles with your project's id, and --jwt-roles-organization \
                         with your organization's"
                    )
                });
            }
        }
        _ => return false,
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    const ZITADEL: &str = "urn:zitadel:iam:org:project:101:roles";

    fn roles(named: Option<&str>) -> Result<Vec<String>, String> {
        let claims = json!({
            "one": "former gm", "realm": { "roles": "not\tgm" }, "groups": ["former gm", "ops"], "scope": "play  gm",
            "realm_access": { "roles": ["gm", "offline_access"] },
            "resource_access": {
                "com": { "roles": ["other"] }, "com.example.game": { "roles": ["gm"] }, "account": { "roles": ["view"] },
            },
            "https://example.com/roles": ["gm"], "https://example.com/app_metadata": { "roles": ["gm"] },
            ANY_PROJECTS_CLAIM: { "gm": { "201": "a" } }, "foreign": { "gm": { "777": "201" } },
            ZITADEL: { "gm": { "201": "example.zitadel.cloud" } }, "listed": [{ "gm": { "201": "a", "202": "b" } }],
            "roles": ["gm", { "id": 4, "name": "ops" }], "flags": { "gm": false }, "level": 3, "nothing": null,
        });
        read(
            claims.as_object().unwrap(),
            named.map(|name| claim_name(name).unwrap()).as_deref(),
            &["201".into()],
        )
    }

    /// The bugs reports-7 and reports-10.
    #[test]
    fn zitadels_roles_count_only_from_a_named_project_and_organization() {
        assert_eq!(roles(Some(ANY_PROJECTS_CLAIM)), Ok(Vec::new()));
        assert_eq!(roles(Some("foreign")), Ok(Vec::new()));
        let claims = json!({ ZITADEL: { "gm": { "201": "a" } } });
        assert_eq!(read(claims.as_object().unwrap(), Some(ZITADEL), &[]), Ok(Vec::new()));
    }

    #[test]
    fn a_string_is_one_role_unless_the_claim_is_a_scope() {
        assert_eq!(roles(Some("one")).unwrap(), ["former gm"]);
        assert_eq!(roles(Some("realm.roles")).unwrap(), ["not\tgm"]);
        assert_eq!(roles(Some("groups")).unwrap(), ["former gm", "ops"]);
        assert_eq!(roles(Some("scope")).unwrap(), ["play", "gm"]);
    }

    #[test]
    fn the_shapes_of_keycloak_auth0_and_zitadel_are_read() {
        assert_eq!(roles(Some("realm_access.roles")).unwrap(), ["gm", "offline_access"]);
        for name in [
            "resource_access.com.example.game.roles",
            "https://example.com/roles",
            "https://example.com/app_metadata.roles",
            ZITADEL,
            "listed",
        ] {
            assert_eq!(roles(Some(name)).unwrap(), ["gm"], "{name}");
        }
        for absent in ["nothing", "nothing.roles", "permissions", "resource_access.other.roles"] {
            assert_eq!(roles(Some(absent)), Ok(Vec::new()), "{absent}");
        }
    }

    #[test]
    fn a_named_claim_that_is_not_understood_is_an_error() {
        for name in ["realm_access", "resource_access", "flags", "level", "roles", "groups.name"] {
            assert!(roles(Some(name)).unwrap_err().contains(name));
        }
        assert_eq!(roles(None).unwrap(), ["gm"]);
        for name in
            ["", "$.roles", "/realm_access/roles", "a['b'].roles", r"a\.b.roles", "a.*.roles", "a,b", "a."]
        {
            assert!(claim_name(name).is_err(), "{name}");
        }
    }
}
