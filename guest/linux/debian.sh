# Stock Debian packages for riscv64, fetched by apt without root. Sourced after cache.sh.
#
# apt checks every index against Debian's archive keys and every package against its index. The mirror is
# the one that this machine takes its own release from, unless DEBIAN_MIRROR names another.

suite=trixie
keyring=/usr/share/keyrings/debian-archive-keyring.gpg

host_mirror() {
    local release
    release=$(. /etc/os-release; echo "$VERSION_CODENAME")
    apt-get indextargets --no-release-info --format '$(REPO_URI)' \
        "Release: $release" 'Component: main' 'Identifier: Packages' | sed -n 1p
}

# prepare_apt NAME…: sets up an apt that knows only the guest's suite and keeps its state in the current folder.
# It knows x86-64 packages too if a NAME ends in :amd64.
prepare_apt() {
    local mirror=${DEBIAN_MIRROR:-$(host_mirror)}
    [ -n "$mirror" ] || die "apt names no Debian mirror: set DEBIAN_MIRROR"
    local architectures='"riscv64";'
    [[ "$* " != *':amd64 '* ]] || architectures+=' "amd64";'
    mkdir -p lists/partial archives/partial empty
    touch status
    echo "deb [signed-by=$keyring] $mirror $suite main" >sources.list
    cat >apt.conf <<END
#clear APT::Update::Post-Invoke;
#clear APT::Update::Post-Invoke-Success;
#clear APT::Architectures;
APT { Architecture "riscv64"; Architectures { $architectures }; Default-Release ""; };
APT { Install-Recommends "false"; Sandbox::User "$(id -un)"; };
Acquire { Languages "none"; Retries "3"; };
Debug::NoLocking "true";
Dir::State { Lists "$PWD/lists"; Status "$PWD/status"; Extended_States "$PWD/extended"; };
Dir::Cache "$PWD";
Dir::Etc { SourceList "$PWD/sources.list"; SourceParts "$PWD/empty"; };
Dir::Etc { Preferences "$PWD/none"; PreferencesParts "$PWD/empty"; };
END
    apt-get -c apt.conf -qq --error-on=any update
}

download_with_dependencies() {
    say "downloading from Debian $suite: $*"
    prepare_apt "$@"
    apt-get -c apt.conf -qq --download-only install "$@"
    mv archives/*.deb result/
}

# packages NAME…: prints a folder that holds these packages and all that they depend on.
packages() {
    cached "packages-$(echo "$suite $*" | digest)" download_with_dependencies "$@"
}

download_alone() {
    say "downloading from Debian $suite: $*"
    prepare_apt "$@"
    apt-get -c apt.conf -qq download "$@"
    mv ./*.deb result/
}

# packages_alone NAME…: prints a folder that holds just these packages.
packages_alone() {
    cached "packages-$(echo "$suite alone $*" | digest)" download_alone "$@"
}

# unpack TREE FOLDER…: unpacks the folders' packages, less their manuals and translations. No package's
# script runs, so nothing needs to be emulated.
unpack() {
    local tree=$1 package
    shift
    mkdir -p "$tree"
    find "$@" -name '*.deb' | sort | while read -r package; do
        dpkg-deb --fsys-tarfile "$package" | tar -xp -C "$tree" --keep-directory-symlink \
            --exclude=./usr/share/{doc,info,lintian,locale,man}
    done
}
