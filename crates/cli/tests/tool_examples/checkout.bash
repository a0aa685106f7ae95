# Usage: checkout.bash REPOSITORY DIRECTORY. The copy keeps the file times, which Cargo compares.
set -euo pipefail
git init --quiet --initial-branch main "$2"
git -C "$2" ls-files -z | (cd "$2" && xargs -0 rm -f)
git -C "$1" ls-files -z --cached --others --exclude-standard |
  tar -c -C "$1" --null --ignore-failed-read -T - | tar -x -C "$2"
git -C "$2" add --all
git -C "$2" -c user.name=test -c user.email=test@localhost commit --quiet --allow-empty -m Copy
