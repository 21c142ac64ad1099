# Bugs found after they had landed

| Bug | How it was found | Its test |
|---|---|---|
