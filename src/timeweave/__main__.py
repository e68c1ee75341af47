from timeweave.cli import main

main()
